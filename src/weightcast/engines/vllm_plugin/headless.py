"""`vllm serve --headless`. The `vllm` command fails if its distribution has another name."""

from vllm.entrypoints.cli.serve import ServeSubcommand
from vllm.entrypoints.launchers.cli_args import make_arg_parser
from vllm.entrypoints.serve.utils.api_utils import cli_env_setup
from vllm.utils.argparse_utils import FlexibleArgumentParser

if __name__ == "__main__":
    cli_env_setup()
    command, arguments = ServeSubcommand(), make_arg_parser(FlexibleArgumentParser()).parse_args()
    command.validate(arguments)
    command.cmd(arguments)
