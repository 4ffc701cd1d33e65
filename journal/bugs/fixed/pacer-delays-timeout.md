# A saturated gateway could delay a timeout by another 10 s

Found by model-run tests of the overload fixes. The bound on the wait for the pacer started at the refusal. It now starts with the request, so
timeouts at the gateway's own deadline are not paced. Test: `replies_are_not_paced_after_the_request_timeout`.
