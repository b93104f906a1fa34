"""Turns Python functions over integers and vectors into LLVM functions, by calling them once.

Python's own loops and calls are therefore unrolled and inlined. The methods of `Builder` create
those that remain at run time. Integers are unsigned, and an address is a 64-bit integer.
"""

import contextlib
from collections.abc import Callable, Iterable, Iterator
from typing import Any, NamedTuple

from llvmlite import ir

INT8, INT16, INT32, INT64 = map(ir.IntType, (8, 16, 32, 64))
CACHE_LINE_SIZE = 64
_BOOLEAN = ir.IntType(1)

Operator = Callable[["Value", "Value | int"], "Value"]


class Target(NamedTuple):
    lane_count: int  # So many 32-bit integers fill a vector register.
    has_vector_registers: bool  # Of x86, and of that width. Assembly statements can name them.
    can_compress_bytes: bool  # With `vpcompressb` of AVX-512 VBMI2.


def _create_operator(method_name: str, *arguments: str) -> Operator:
    def apply_operator(left: "Value", right: "Value | int") -> "Value":
        operand = left.builder.convert_value(right, left.type)
        emit = getattr(left.builder.llvm, method_name)
        return Value(left.builder, emit(*arguments, left.llvm, operand.llvm))

    return apply_operator


class Value:
    """An integer or a vector that exists at run time."""

    def __init__(self, builder: "Builder", llvm_value: Any) -> None:
        self.builder = builder
        self.llvm = llvm_value
        self.type = llvm_value.type

    __add__ = _create_operator("add")
    __sub__ = _create_operator("sub")
    __mul__ = _create_operator("mul")
    __floordiv__ = _create_operator("udiv")
    __mod__ = _create_operator("urem")
    __and__ = _create_operator("and_")
    __or__ = _create_operator("or_")
    __xor__ = _create_operator("xor")
    __lshift__ = _create_operator("shl")
    __rshift__ = _create_operator("lshr")
    __lt__ = _create_operator("icmp_unsigned", "<")
    __gt__ = _create_operator("icmp_unsigned", ">")
    is_equal = _create_operator("icmp_unsigned", "==")
    is_unequal = _create_operator("icmp_unsigned", "!=")

    def resize_to(self, integer_type: Any) -> "Value":
        """Resize an integer, or each lane of a vector."""
        llvm, old_type, new_type = self.builder.llvm, self.type, integer_type
        if isinstance(old_type, ir.VectorType):
            old_type, new_type = old_type.element, ir.VectorType(integer_type, old_type.count)
        emit = llvm.zext if integer_type.width > old_type.width else llvm.trunc
        return Value(self.builder, emit(self.llvm, new_type))

    def view_as(self, value_type: Any) -> "Value":
        return Value(self.builder, self.builder.llvm.bitcast(self.llvm, value_type))

    def select_value(self, if_true: "Value", if_false: "Value") -> "Value":
        return Value(self.builder, self.builder.llvm.select(self.llvm, if_true.llvm, if_false.llvm))

    def shuffle_lanes(self, other: "Value", indexes: Iterable[int]) -> "Value":
        """`indexes` refer to the concatenation of both vectors."""
        lanes = list(indexes)
        mask = ir.VectorType(INT32, len(lanes))(lanes)
        return Value(self.builder, self.builder.llvm.shuffle_vector(self.llvm, other.llvm, mask))

    def compress_bytes(self, are_selected: "Value") -> "Value":
        """Move the selected ones of 64 bytes to the first lanes. It needs `can_compress_bytes`."""
        llvm, operands = self.builder.llvm, [self.llvm, self.llvm, are_selected.llvm]
        signature = ir.FunctionType(self.type, [item.type for item in operands])
        compress = llvm.module.declare_intrinsic(
            "llvm.x86.avx512.mask.compress.v64i8", fnty=signature
        )
        return Value(self.builder, llvm.call(compress, operands))

    def hide_definition(self) -> "Value":
        """With AVX2, keep LLVM from merging the vector's instruction with those that use it."""
        if not self.builder.target.has_vector_registers or self.builder.lane_count != 8:
            return self
        signature = ir.FunctionType(self.type, [self.type])
        result = self.builder.llvm.asm(signature, "", "=x,0", [self.llvm], side_effect=False)
        return Value(self.builder, result)

    def broadcast_to(self, vector_type: Any) -> "Value":
        element = self.resize_to(vector_type.element).llvm
        llvm_vector = self.builder.llvm.insert_element(vector_type(None), element, INT32(0))
        vector = Value(self.builder, llvm_vector)
        return vector.shuffle_lanes(vector, [0] * vector_type.count)

    def sum_lanes(self) -> "Value":
        total, count = self, self.type.count
        for shift in range(count.bit_length() - 1):
            total += total.shuffle_lanes(total, [lane ^ 1 << shift for lane in range(count)])
        return total.get_lane(0)

    def accumulate_lanes(self) -> "Value":
        """Add to each lane all lanes before it."""
        total, count, zeros = self, self.type.count, self.builder.convert_value(0, self.type)
        for distance in (1 << shift for shift in range(count.bit_length() - 1)):
            total += zeros.shuffle_lanes(total, range(count - distance, 2 * count - distance))
        return total

    def get_lane(self, index: int) -> "Value":
        return Value(self.builder, self.builder.llvm.extract_element(self.llvm, INT32(index)))

    def count_set_bits(self) -> "Value":
        return Value(self.builder, self.builder.llvm.ctpop(self.llvm))

    def count_trailing_zeros(self) -> "Value":
        return Value(self.builder, self.builder.llvm.cttz(self.llvm, _BOOLEAN(False)))


class Variable:
    """A value that a run-time loop or branch changes."""

    def __init__(self, builder: "Builder", initial_value: Value | int) -> None:
        self._builder = builder
        value = builder.convert_value(initial_value)
        with builder.llvm.goto_entry_block():
            self._pointer = builder.llvm.alloca(value.type)
        self.value = value

    @property
    def value(self) -> Value:
        return Value(self._builder, self._builder.llvm.load(self._pointer))

    @value.setter
    def value(self, value: Value) -> None:
        self._builder.llvm.store(value.llvm, self._pointer)


class Builder:
    """Emits one function."""

    def __init__(self, function: Any, target: Target) -> None:
        self.llvm = ir.IRBuilder(function.append_basic_block())
        self.target = target
        self.lane_count = target.lane_count

    def convert_value(self, value: Value | int | list[int], value_type: Any = INT64) -> Value:
        return value if isinstance(value, Value) else Value(self, value_type(value))

    def load_value(self, address: Value, value_type: Any = INT64) -> Value:
        return Value(self, self.llvm.load(self._create_pointer(address, value_type), align=1))

    def store_value(self, address: Value, value: Value) -> None:
        self.llvm.store(value.llvm, self._create_pointer(address, value.type), align=1)

    def copy_memory(self, destination: Value, source: Value, length: Value | int) -> None:
        operands = [self._create_pointer(address, INT8) for address in (destination, source)]
        operands.append(self.convert_value(length).llvm)
        memcpy = self.llvm.module.declare_intrinsic("llvm.memcpy", [x.type for x in operands])
        self.llvm.call(memcpy, [*operands, _BOOLEAN(False)])

    def prefetch_range(self, address: Value, length: int) -> None:
        """Start loading it into the L2 cache. An invalid address is harmless."""
        signature = ir.FunctionType(ir.VoidType(), [INT8.as_pointer(), INT32, INT32, INT32])
        prefetch = self.llvm.module.declare_intrinsic("llvm.prefetch.p0", fnty=signature)
        for offset in range(0, length, CACHE_LINE_SIZE):
            pointer = self._create_pointer(address + offset, INT8)
            self.llvm.call(prefetch, [pointer, INT32(0), INT32(2), INT32(1)])

    def prefetch_share(
        self, addresses: Iterable[Value], position: Value, stride: int, divisor: int
    ) -> None:
        """In a loop that advances by `stride`, prefetch each range at 1/`divisor` of its speed."""
        for address in addresses:
            self.prefetch_range(address + position // divisor, stride // divisor)

    def allocate_stack_buffer(self, length: int) -> Value:
        with self.llvm.goto_entry_block():
            pointer = self.llvm.alloca(INT8, length)
        pointer.align = CACHE_LINE_SIZE
        return Value(self, self.llvm.ptrtoint(pointer, INT64))

    @contextlib.contextmanager
    def run_if(self, condition: Value) -> Iterator[None]:
        with self.llvm.if_then(condition.llvm):
            yield

    @contextlib.contextmanager
    def loop_while(self, get_condition: Callable[[], Value]) -> Iterator[None]:
        body, end = self.llvm.append_basic_block(), self.llvm.append_basic_block()
        self.llvm.cbranch(get_condition().llvm, body, end)
        self.llvm.position_at_end(body)
        yield
        self.llvm.cbranch(get_condition().llvm, body, end)
        self.llvm.position_at_end(end)

    @contextlib.contextmanager
    def loop_range(self, stop: Value | int, step: int = 1) -> Iterator[Value]:
        index = Variable(self, 0)
        with self.loop_while(lambda: index.value < stop):
            yield index.value
            index.value += step

    def return_value(self, value: Value | int) -> None:
        self.llvm.ret(self.convert_value(value).llvm)

    def call_function(self, definition: Callable[..., Any], *arguments: Value | int) -> Value:
        function = define_function(self.llvm.module, definition, self.target)
        operands = [self.convert_value(argument).llvm for argument in arguments]
        return Value(self, self.llvm.call(function, operands))

    def _create_pointer(self, address: Value, value_type: Any) -> Any:
        return self.llvm.inttoptr(address.llvm, value_type.as_pointer())


def define_function(module: Any, definition: Callable[..., Any], target: Target) -> Any:
    """Add `definition(builder, *integers)` to `module` once. It may return an integer."""
    if definition.__name__ not in module.globals:
        signature = ir.FunctionType(INT64, [INT64] * (definition.__code__.co_argcount - 1))
        function = ir.Function(module, signature, definition.__name__)
        function.attributes.add("noinline")
        builder = Builder(function, target)
        result = definition(builder, *(Value(builder, item) for item in function.args))
        builder.return_value(result or 0)
    return module.globals[definition.__name__]
