# A control shard grew and shrank through four voters, so the loss of one zone ended it

- **Found by** model-run tests of the core.
- **Symptom.** A drain or resume took a region across 12 nodes. A zone with two of the four voters failed, and the shard stopped; with
  empty disks, for good.
- **Cause.** The planner changed one member per round. [Joint memberships](domain-loss-with-four-voters.md) protect only the path
  to a target, and their scenarios set the targets themselves.
- **Fix.** One record goes from 3 members to 5 or back, and only if the result survives each zone.
- **Test.** The planner's model refuses a target of four members in every test. It now permits two additions for that growth alone.
