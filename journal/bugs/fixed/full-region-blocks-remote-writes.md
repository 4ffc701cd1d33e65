# A full node kept another region's replica if the nodes with space were farther away

- **Found by** model-run tests of the core. The database refused growth for as long as the test ran.
- **Cause.** The replacement had to be at least as near to the home region.
- **Fix.** For a full node, only the failure domains must be as good.
- **Test.** `full_region_gives_a_replica_to_a_farther_one`.
