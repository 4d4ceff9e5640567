//! Machine code that adds a page to the size in a call of `malloc`, `calloc` or `realloc`.
//!
//! Only glibc's allocator is padded. Others may be told a block's size when it is freed, and are
//! corrupted if that is not the size that they were asked for. The code changes only registers
//! that the function may change, and leaves sizes that could overflow alone.

use tessellate_types::PAGE_SIZE;

/// The padding is at most an eighth.
const SMALLEST: u32 = 32 << 10;
const RANGE: [u8; 4] = (1_u32 << 30).to_le_bytes();
const PADDING: u32 = PAGE_SIZE as u32;

/// What must run before the jump to the function with this name.
pub fn code_for(name: &[u8; 8]) -> Option<Vec<u8>> {
    const RDI: u8 = 7;
    const RSI: u8 = 6;
    match name {
        [b'm', b'a', b'l', b'l', b'o', b'c', 0, _] => Some(pad_register(RDI)),
        b"realloc\0" => Some(pad_register(RSI)),
        [b'c', b'a', b'l', b'l', b'o', b'c', 0, _] => Some(pad_product()),
        _ => None,
    }
}

#[rustfmt::skip]
fn pad_register(size: u8) -> Vec<u8> {
    [
        &[0x48, 0x8d, 0x80 | size][..], &SMALLEST.wrapping_neg().to_le_bytes(), // lea rax, [size - SMALLEST]
        &[0x48, 0x3d], &RANGE,                                                  // cmp rax, RANGE
        &[0x73, 7],                                                             // jae done
        &[0x48, 0x81, 0xc0 | size], &PADDING.to_le_bytes(),                     // add size, PADDING
    ].concat()
}

#[rustfmt::skip]
fn pad_product() -> Vec<u8> {
    [
        &[0x48, 0x89, 0xf8][..],                                  // mov rax, rdi
        &[0x48, 0xf7, 0xe6],                                      // mul rsi
        &[0x70, 26],                                              // jo done
        &[0x48, 0x2d], &SMALLEST.to_le_bytes(),                   // sub rax, SMALLEST
        &[0x48, 0x3d], &RANGE,                                    // cmp rax, RANGE
        &[0x73, 12],                                              // jae done
        &[0x48, 0x8d, 0xb0], &(SMALLEST + PADDING).to_le_bytes(), // lea rsi, [rax + SMALLEST + PADDING]
        &[0xbf, 1, 0, 0, 0],                                      // mov edi, 1
    ].concat()
}
