# A region whose time was an hour behind the catalog's could not write to it

- **Found by** the simulator. Two voters of the catalog restarted during a step of their wall clocks, and kept that time. The controller of
  another region then never finished a repair.
- **Cause.** A node corrects its request ids with the commit time of its own region, so the catalog refused each as expired.
- **Fix.** After such a refusal the node reads the catalog's time, and adds the difference, up to 12 hours, to its later ids for the catalog.
  It does not repeat the refused bundle, which may not be idempotent.
- **Test.** `region_whose_time_is_behind_the_catalog_can_write_to_it` in `tools/kuroshio-sim/tests/scenarios/clocks.rs`.
