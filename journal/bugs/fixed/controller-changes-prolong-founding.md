# A shard whose founder is lost is not abandoned while the controller keeps changing

- **Found by:** the simulator's seed 40064031 at `019976f9`.
- **Symptom:** A dedicated shard was founded 1 s after one of its founders had lost its disk. 120 s later it was still in the state `Founding`. No commit was lost, and no answer was wrong.
- **Cause, from the trace and the code:** A controller abandons such a founding after 30 s, which it counts in its memory. The controller changed six times, and none lasted 30 s. Why it kept changing was not traced.
- **Fix:** Every node notes when it first saw the founding in its copy of the catalog, and a new controller counts from that time. No record changes.
- **Test:** `founding_is_abandoned_although_no_controller_lasts_for_its_timeout`. The seed also fails at `a86b05b0`, and passes with this fix applied to that commit.
