# On workerd, the recipe `SettingsCache` kept returning a stale value

Found by model-run tests of the clients.

**Cause.** The runtime dropped `followFeed` with the request that started it, so its `finally` block never cleared the cache.

**Fix.** `followFeed` records a heartbeat every second, from a timer that the runtime drops too. Without one for 5 s, `getSetting` reads the
database. A new `followFeed` starts with an empty cache.

**Test.** "the settings cache is not used after the runtime has dropped its timers".
