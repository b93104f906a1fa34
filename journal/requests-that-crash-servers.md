# Requests that crash servers

## Problem

The prompt `[99999]` ended every SGLang server that a gateway tried, and some grammars did the same to llama.cpp: the worker reported `worker_lost`, which a gateway resumes up to 8 times.
Token IDs and schemas are now checked first, but the next unknown cause would spread in the same way.

## Options

| Option | Outcome |
|---|---|
| Each worker remembers the grammars during whose check its server crashed, and refuses one at its second crash | The earlier design. It covered one field of one server, and every worker had to crash twice. Deleted |
| End every request of a failed server | One request, or one hardware fault, would discard a whole batch of long outputs |
| End every request that has no token yet | Bounds the damage to one server, but a request that started just before a SIGKILL must finish, and a fault test requires that |
| Retry only on the same worker | It waits minutes for a restart that may never come |
| End the requests without a token if the crash is evident, and otherwise resume them once | Chosen |

vLLM's status 500 first counted as an evident crash. But a SIGKILL of its engine process, as by the OOM killer, gives the same status, and aborted 16 of 16 waiting requests (measured).
Now it counts only if a probe fails too and there is one suspect. With several suspects, an unknown cause ends two vLLM servers.

A worker cannot tell SGLang's exit after a crash from a kill, so there an unknown cause still ends two servers. So does one that crashes a server only after its first token.
Both codes need the gateway's help: before, `invalid_request` was the only code of an engine that it did not retry, and status 400 would be wrong for a request that was merely present.
