# A gateway behind a proxy, and pages of other origins

A browser refused every call from another origin. Behind nginx, one busy client got 80 of another's 98 reads refused in a trial of release 0.3.3, because limits counted the socket's address.

| Decision | Alternative | Reason |
|---|---|---|
| Limits belong to a request, and only the descriptor to a socket | Keep them on the socket, and read the first request's header | A proxy reuses one connection for many clients. |
| The client is the last address in `X-Forwarded-For` that is not a trusted proxy | The first address; `X-Real-IP`; the PROXY protocol | The first is the client's own text. Cloud load balancers append to this header without any setting. |
| An entry that is no address ends the search, and the proxy counts as the client | Skip it, or refuse the request | Skipping reaches the client's text. Refusing makes one proxy's habit an outage. |
| `0.0.0.0/0` is refused | Accept it | It would silently turn off every limit. |
| No origin is allowed by default | `*`, since the API has no cookies and its data is public | A demo's gateway on a laptop publishes its issuer's key, and any site could read it. |
| A WebSocket's origin is not checked | Check it too | It carries only public data and signed requests, and checking would break the page behind a proxy that changes `Host`. |
| `/ready` returns only a status code, outside the rate limit | Serve `/health` without the token | `/health` tells whether a node leads, which helps an attacker. A limited probe would remove a gateway for its load balancer's own traffic. |

The gateway and the relay share one `ClientGate`. Its cost is one more lock and map lookup for each HTTP request, which was not measured by itself.
