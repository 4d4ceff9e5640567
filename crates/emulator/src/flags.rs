//! Arithmetic, and the flags that it leaves.

use iced_x86::ConditionCode;
use tessellate_types::Change;

const CARRY: u64 = 1 << 0;
const PARITY: u64 = 1 << 2;
const HALF_CARRY: u64 = 1 << 4;
const ZERO: u64 = 1 << 6;
const SIGN: u64 = 1 << 7;
const TRAP: u64 = 1 << 8;
const OVERFLOW: u64 = 1 << 11;
const ALIGNMENT_CHECK: u64 = 1 << 18;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Arithmetic {
    Add,
    Subtract,
    Increment,
    Decrement,
    And,
    Or,
    Xor,
}

impl Arithmetic {
    pub fn as_change(self, operand: u64) -> Change {
        match self {
            Arithmetic::Add => Change::Add(operand),
            Arithmetic::Subtract => Change::Add(operand.wrapping_neg()),
            Arithmetic::Increment => Change::Add(1),
            Arithmetic::Decrement => Change::Add(u64::MAX),
            Arithmetic::And => Change::And(operand),
            Arithmetic::Or => Change::Or(operand),
            Arithmetic::Xor => Change::Xor(operand),
        }
    }

    pub fn apply(self, left: u64, right: u64, bits: u32, flags: &mut u64) -> u64 {
        let is_by_one = matches!(self, Arithmetic::Increment | Arithmetic::Decrement);
        // At the top of 64 bits, every width carries and overflows alike.
        let spare = 64 - bits;
        let (left, right) = (left << spare, if is_by_one { 1 } else { right } << spare);
        let (result, carries, overflows) = match self {
            Arithmetic::Add | Arithmetic::Increment => {
                let (sum, carries) = left.overflowing_add(right);
                (sum, carries, (left as i64).overflowing_add(right as i64).1)
            }
            Arithmetic::Subtract | Arithmetic::Decrement => {
                let (difference, borrows) = left.overflowing_sub(right);
                (difference, borrows, (left as i64).overflowing_sub(right as i64).1)
            }
            Arithmetic::And => (left & right, false, false),
            Arithmetic::Or => (left | right, false, false),
            Arithmetic::Xor => (left ^ right, false, false),
        };
        let is_logic = matches!(self, Arithmetic::And | Arithmetic::Or | Arithmetic::Xor);
        let outcomes = [
            (CARRY, if is_by_one { *flags & CARRY != 0 } else { carries }),
            (PARITY, ((result >> spare) as u8).count_ones().is_multiple_of(2)),
            (HALF_CARRY, !is_logic && (left ^ right ^ result) >> spare & 0x10 != 0),
            (ZERO, result == 0),
            (SIGN, (result as i64) < 0),
            (OVERFLOW, overflows),
        ];
        for (flag, is_set) in outcomes {
            *flags = if is_set { *flags | flag } else { *flags & !flag };
        }
        result >> spare
    }
}

/// Whether the program has asked the CPU for exceptions that emulation would not raise.
pub fn is_watchful(flags: u64) -> bool {
    flags & (TRAP | ALIGNMENT_CHECK) != 0
}

pub fn hold(condition: ConditionCode, flags: u64) -> bool {
    let [carry, parity, zero, sign, overflow] =
        [CARRY, PARITY, ZERO, SIGN, OVERFLOW].map(|flag| flags & flag != 0);
    match condition {
        ConditionCode::None => true,
        ConditionCode::o => overflow,
        ConditionCode::no => !overflow,
        ConditionCode::b => carry,
        ConditionCode::ae => !carry,
        ConditionCode::e => zero,
        ConditionCode::ne => !zero,
        ConditionCode::be => carry || zero,
        ConditionCode::a => !carry && !zero,
        ConditionCode::s => sign,
        ConditionCode::ns => !sign,
        ConditionCode::p => parity,
        ConditionCode::np => !parity,
        ConditionCode::l => sign != overflow,
        ConditionCode::ge => sign == overflow,
        ConditionCode::le => zero || sign != overflow,
        ConditionCode::g => !zero && sign == overflow,
    }
}
