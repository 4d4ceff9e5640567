#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    tessellate_store::fuzz::requests(input);
});
