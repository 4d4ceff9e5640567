//! Lists `formats/*/*.txt`, for the crate to embed.

use std::path::Path;
use std::{env, fs, io};

fn main() -> io::Result<()> {
    let formats = Path::new("../../formats").canonicalize()?;
    println!("cargo::rerun-if-changed=../../formats");
    let mut rows = Vec::new();
    for directory in fs::read_dir(formats)? {
        let directory = directory?;
        let Ok(format) = directory.file_name().to_string_lossy().parse::<u32>() else { continue };
        for file in fs::read_dir(directory.path())? {
            let name = file?.file_name();
            let Some(name) = name.to_str().and_then(|it| it.strip_suffix(".txt")) else { continue };
            let text = fs::read_to_string(directory.path().join(format!("{name}.txt")))?;
            rows.push(format!("({format}, {name:?}, {text:?}),\n"));
        }
    }
    rows.sort();
    let out = env::var_os("OUT_DIR").expect("cargo sets it");
    fs::write(Path::new(&out).join("files.rs"), format!("&[{}]", rows.concat()))
}
