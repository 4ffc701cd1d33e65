# The reach of tokens and certificates

A reading of the code found four leaks under default settings. None needs a failure, and none has a measurable cost.

| Problem | Options | Choice |
|---|---|---|
| Clients sent a token to any `http://` URL. A node with TLS refuses the connection, but only after the token has crossed the network | Trust an `http://` URL in `cluster.json`, because only a plaintext plan generates one: a file edited by hand would then leak | Refuse unless the caller or the file opts in. `import` tests the source's announced endpoint too, and bypasses `HTTP_PROXY` |
| Applications trust the client authority for every connection, so `founding.json` could impersonate any server to them | The exact hosts: every replacement machine needs an authority rotation. Each host's parent domain: `db1.example.com` would permit `www.example.com`, and a cloud's host name all of its customers | Exact names and public addresses, whole private networks, and `permitted_hosts`. `add-node` verifies a trial certificate with the TLS library before it registers the node, which also handles old authorities without constraints |
| A node with an empty disk and the founding `spec.json` knows of no removal, and relayed a removed node's requests | Gossip the removed set: a removed node can connect first, or revoke everyone. Gate only a node with a new disk id: a fresh copy of `nodes/NAME` has the founding id | Serve no peer's request before the first copy of the catalog. Direct requests to the catalog's own replica are exempt, because founding starts there |
| `Debug` printed tokens (`ClusterFile`, the generated `IssuedToken`) | | `Debug` is implemented, not derived |

A constraint list with only addresses leaves DNS names unconstrained, and the reverse. So every list starts with `invalid` and
`0.0.0.0/32`.

curl, Node.js, Deno and Python 3.8 to 3.13 accept the constraints. gRPC for Python failed with `unsupported name constraint type`
on IPv4 and IPv6 hosts, and worked on a DNS name: BoringSSL refuses any address under a constraint on addresses. Omitting those
constraints would weaken every client, so a second certificate with the same key and only the DNS constraints served BoringSSL, until [a gateway certificate without addresses](../bugs/fixed/boringssl-authority-permits-any-address.md) replaced it.

Left as it is: a node whose copy predates a removal accepts that node until the copy catches up, and Raft messages are not gated,
because a restart needs them before there is a catalog. After the theft of a node's key, rotate the authority.
