# The TypeScript SDK could not look up the ids `.` and `..`

- **Found by** model-run tests of the clients. The commit succeeded, and `lookup` threw a `TypeError`.
- **Cause.** The id was a segment of the URL path, and URLs drop those two.
- **Fix.** Such a lookup is sent to `POST /v1/batch`, which has the id in its body.
- **Test.** "a lookup of an id that no URL path can hold is sent as a batch" in `sdk/typescript/test/api.test.ts`. The row of
  `validation.test.ts` that required the error now uses the empty id.
