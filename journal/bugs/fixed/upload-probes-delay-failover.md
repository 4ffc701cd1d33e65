# Behind a balancer, large TypeScript commits waited up to 20 s for a silent node

- **Found by** model-run tests of the SDK's fixes.
- **Cause.** Since the fix of [slow links](watch-slow-link-livelock.md), a readiness probe counted as the progress of an upload,
  but the balancer passed it to a healthy node.
- **Fix.** The extension ends once a later upload to that URL was fast.
- **Test.** `an upload is repeated once later ones have shown that the link is fast`.
