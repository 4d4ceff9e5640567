//! Turns programs into C for the guest: one function for each thread, holding one block of
//! assembly.

use crate::program::{Instruction, Program, Value, Variable};

/// The limits in `guest/litmus.h`.
const MAX_ACCESSES: usize = 3;
const MAX_REGISTERS: usize = 6;

/// The text of `tests.c`, which defines what `guest/litmus.h` declares.
pub fn tests_in_c(programs: &[Program]) -> String {
    let mut functions = String::new();
    let mut table = String::new();
    for (test, program) in programs.iter().enumerate() {
        assert!(program.registers() <= MAX_REGISTERS, "{program} reads too much");
        let mut roles = Vec::new();
        for (thread, code) in program.threads.iter().enumerate() {
            let name = format!("test{test}_thread{thread}");
            functions += &function(&name, code, program.registers_before(thread));
            roles.push(name);
        }
        table += &format!(
            "    {{{}, {}, {{{}}}}},\n",
            roles.len(),
            program.registers(),
            roles.join(", ")
        );
    }
    format!(
        "#include \"litmus.h\"\n\n{functions}const struct test tests[] = {{\n{table}}};\n\
         const int test_count = {};\n",
        programs.len()
    )
}

/// Everything that the assembly needs is in registers before it starts, so it touches no memory but
/// the variables.
fn function(name: &str, code: &[Instruction], first_register: usize) -> String {
    let mut block = Block { next_register: first_register, ..Block::default() };
    for &instruction in code {
        match instruction {
            Instruction::Store(variable, value) => {
                block.access("mov {value}, {variable}", variable, stored(value))
            }
            Instruction::Load(variable) => {
                block.access("mov {variable}, {value}", variable, "0".into())
            }
            Instruction::Swap(variable, value) => {
                block.access("xchg {value}, {variable}", variable, stored(value))
            }
            Instruction::Add(variable, value) => {
                block.access("lock xadd {value}, {variable}", variable, value.to_string());
            }
            Instruction::Fence => block.line("mfence"),
        }
        if instruction.reads() {
            block.keep_result();
        }
    }
    let Block { before, assembly, operands, after, .. } = block;
    format!(
        "static void {name}(const struct trial *trial, const uint64_t *gaps, \
         uint64_t *registers) {{\n\
         {before}    __asm__ volatile(\n{assembly}        : {}\n        \
         : [X] \"r\"(trial->variables[0]), [Y] \"r\"(trial->variables[1])\n        \
         : \"memory\", \"cc\");\n{after}}}\n\n",
        operands.join(", ")
    )
}

/// Values count from the trial's base, so that one left by an earlier trial cannot pass for one of
/// this trial.
fn stored(value: Value) -> String {
    format!("trial->base + {value}")
}

#[derive(Default)]
struct Block {
    before: String,
    assembly: String,
    operands: Vec<String>,
    after: String,
    accesses: usize,
    next_register: usize,
}

impl Block {
    fn line(&mut self, text: &str) {
        self.assembly += &format!("        \"{text}\\n\"\n");
    }

    fn operand(&mut self, name: &str, initial: &str) {
        self.before += &format!("    uint64_t {name} = {initial};\n");
        self.operands.push(format!("[{name}] \"+&r\"({name})"));
    }

    fn access(&mut self, template: &str, variable: Variable, initial: String) {
        let index = self.accesses;
        assert!(index < MAX_ACCESSES, "a thread has too many accesses");
        if let Some(gap) = index.checked_sub(1) {
            // A countdown in a register lets other threads in between two accesses, and orders
            // nothing.
            self.operand(&format!("gap{gap}"), &format!("gaps[{gap}]"));
            self.line(&format!("1: sub $1, %[gap{gap}]; jnc 1b"));
        }
        self.operand(&format!("value{index}"), &initial);
        let text = template.replace("{value}", &format!("%[value{index}]"));
        self.line(&text.replace("{variable}", &format!("(%[{variable:?}])")));
        self.accesses += 1;
    }

    fn keep_result(&mut self) {
        self.after += &format!(
            "    registers[{}] = value{} - trial->base;\n",
            self.next_register,
            self.accesses - 1
        );
        self.next_register += 1;
    }
}
