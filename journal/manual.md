# A manual that a newcomer can follow

## The problem

A new user found the manual cryptic. It used "keeper" and "P5" before defining them, had no walkthrough for vLLM, and more than half of its README was a bug list.
It had about 74,000 words, in which instructions, internal constants and past runs were mixed. No test ran its snippets, and several could not run: they had `...` for required options.

## The structure

It now follows the order of httpx's manual: a tutorial, the concepts, one guide for each task, the references, and pages for contributors.
A guide says what a user can rely on and must do. The mechanisms and corner cases that left the guides are in [the details](guide-details-of-0.2.md), and their figures in [the runs](guide-runs-before-0.2.md).
Comparing the text with the code found one wrong figure: a model reserves 3.46 times its size on a host, not 4.46.

## Testing the snippets

| Option | Assessment |
|---|---|
| Copy each snippet into a test | Not built. The copy and the page drift apart, and nothing notices a new snippet |
| Run only the snippets that carry a marker | Not built. A forgotten marker leaves a snippet untested |
| Run every snippet unless it says `not-run`, and check all of them statically | Chosen. A forgotten marker fails the test |

The static check passes each `weightcast` command to the real parser, and binds each Python call to the real signature. It does not check the options of other programs, or code in a table or a sentence.
A page runs from top to bottom, as a reader would run it, with a tiny model in place of the hub's. The tutorial and the walkthroughs for vLLM and SGLang also ran once with SmolLM2-135M-Instruct, on the CPU.

Two things failed on the way. vLLM's CPU attention refuses the tiny model's head size of 16, so that walkthrough uses a wider model.
The GRPO job took 52 s for its first step, because a random model almost never answers a sum and so the rewards of a group are equal. The test adds noise to the reward.
