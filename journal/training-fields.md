# Routed experts and required tool calls

RL clients send both, and both got status 400. Each must survive a hand-off, and keep the model's own logprobs.
Nothing here was timed. The facts about the servers are from the source of vLLM 0.32.0 and SGLang 1.0.2.

## Routed experts

Both servers report the experts once, when a request finishes, for the prompt and the output together.

| Option | Result |
|---|---|
| Read them from the stream's last event | vLLM's completions stream omits them. Its token route has them, but is disabled by default, and names alternative tokens only by their text. A stream that the worker ends at a stop string has no last event either |
| An unstreamed request | A hand-off would lose the whole output, and a long one would look like a hung server |
| Forward rows with each token | Neither server can |
| **A second request for one token, with the output as its prompt** | Chosen. Both servers keep the rows in their prefix cache, so they are the generation's own, apart from the last partial block. One mechanism covers stop strings, hand-offs and both servers |

The final tokens wait for that request, so a worker that dies meanwhile leaves an output that can still resume.
SGLang returns flat int32 values without a shape. The worker converts them to vLLM's `.npy`, in the smallest dtype, which is a quarter of the size for up to 256 experts.

vLLM captures experts only in its second model runner, which needs Triton, so its CPU build cannot run this. That side is tested against a mock.

## Required and named calls

| Option | Result |
|---|---|
| Force the first tokens of a call | It can resume, but nothing makes the rest a call, or the name one of the tools |
| Pass `tool_choice` to the server's chat route | It needs a parser on the server, and gives up the single rendering of the prompt |
| A JSON schema for the whole output | The tokens would not be in the model's format, so training on them would teach another one |
| **A structural tag in the template's format** | Chosen. Both servers take the same one, and the existing parser reads the result |

A server cannot start a grammar in the middle, so such a request could not resume. But clients get no part of a call before its end anyway. So the worker
withholds the output, and another worker starts it again. That discards its steps, which matters only with long reasoning. Generating the reasoning as a
separate, resumable request would avoid that, and was not built.

Both servers report logprobs after the grammar's mask. Since the output is withheld, the worker can score it afterward, as a prompt.
The worker also parses the output before it finishes, because a stop string can cut a call, and a server's reasoning parser can delay the grammar forever.
