# An unbatched call of the TypeScript SDK waits 2 s on a silent gateway, not 300 ms

Found by a model-run test. In workerd, each lone commit took 2.2 s when its gateway was paused.

**Cause.** Only a batch has a heartbeat, and only a batch started the test for silence.

**Fix.** After 100 ms without input, a lone call probes `/readyz` of its gateway, and after 200 ms that of another. It moves if only the other has answered, which excludes a slow link of the client as the cause. An upload needs three such rounds. The batch route was not used instead, because it takes no large body.

**Cost.** A lone call that takes over 100 ms, such as one to another region, causes a probe: at most 10 per second, client and gateway. Long polls and administration calls keep their attempt timeout.

**Test.** "a lone call leaves a silent gateway, but not a slow database or a slow link" in `sdk/typescript/test/isolation.test.ts`.
