# A failed read in `transact` ended the Node.js process

Found by model-run tests of the clients. A function started two reads and awaited them in turn. The second failure was an unhandled rejection.

**Cause.** The read methods returned other promises than the ones that the run observes.

**Fix.** Each returned promise has a rejection handler. `transact` still throws the error.

**Test.** "failed reads that the function has not awaited yet are no unhandled rejections".
