"""Compiles the kernels for this CPU, in memory. It writes no file and needs no toolchain."""

import ctypes

import llvmlite.binding as llvm
from llvmlite import ir

from weightcast.kernels.blake3_kernel import compute_root, hash_leaves
from weightcast.kernels.builder import Target, define_function
from weightcast.kernels.cast_kernel import round_to_bfloat16
from weightcast.kernels.delta_kernel import (
    hash_and_sum_chunks,
    patch_chunks,
    scan_chunk,
    sum_changes,
)
from weightcast.kernels.dense_kernel import join_two_planes, overwrite_if_dense
from weightcast.kernels.interface import Kernels
from weightcast.kernels.row_sum_kernel import scatter_elements, sum_rows

_DEFINITIONS = (
    hash_leaves,
    compute_root,
    hash_and_sum_chunks,
    scan_chunk,
    sum_changes,
    patch_chunks,
    round_to_bfloat16,
    sum_rows,
    scatter_elements,
    overwrite_if_dense,
    join_two_planes,
)
_SHORT_DEFINITIONS = (compute_root,)  # They keep the GIL: handing it over would take longer.


def compile_kernels(
    cpu_name: str | None = None, lane_count: int | None = None, features: str = ""
) -> Kernels:
    """The arguments select the code for a CPU with fewer instructions, or another vector width.

    Raises OSError if the process may not create executable memory.
    """
    llvm.initialize_native_target()
    llvm.initialize_native_asmprinter()
    llvm.check_jit_execution()
    features = features if cpu_name else llvm.get_host_cpu_features().flatten()
    machine = llvm.Target.from_triple(llvm.get_process_triple()).create_target_machine(
        cpu_name or llvm.get_host_cpu_name(), features, jit=True
    )
    source = ir.Module()
    source.triple, source.data_layout = machine.triple, str(machine.target_data)
    lane_count = lane_count or (16 if "+avx512f" in features else 8)
    target = Target(
        lane_count,
        has_vector_registers=("+avx512f" if lane_count == 16 else "+avx2") in features,
        can_compress_bytes="+avx512vbmi2" in features and lane_count == 16,
    )
    functions = [define_function(source, definition, target) for definition in _DEFINITIONS]
    module = llvm.parse_assembly(str(source))
    options = llvm.create_pipeline_tuning_options(speed_level=1)
    options.loop_vectorization = False  # Its gathers take three times as long as scalar loads.
    passes = llvm.create_pass_builder(machine, options)
    passes.getModulePassManager().run(module, passes)
    engine = llvm.create_mcjit_compiler(module, machine)
    engine.finalize_object()
    entry_points = []
    for definition, function in zip(_DEFINITIONS, functions, strict=True):
        create_type = ctypes.PYFUNCTYPE if definition in _SHORT_DEFINITIONS else ctypes.CFUNCTYPE
        function_type = create_type(ctypes.c_int64, *[ctypes.c_int64] * len(function.args))
        entry_points.append(function_type(engine.get_function_address(function.name)))
    engine.detach()  # The code is never freed: a daemon thread may run it until the process ends.
    return Kernels(*entry_points)
