use std::fmt;

/// Bytes, as they are shown to the user: in powers of 1,024, as the command line takes them.
#[derive(Clone, Copy, Debug)]
pub struct Size(pub u64);

impl fmt::Display for Size {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let power = (self.0.max(1).ilog(1024) as usize).min(4);
        let (count, unit) =
            (self.0 as f64 / 1024f64.powi(power as i32), ["B", "KiB", "MiB", "GiB", "TiB"][power]);
        let digits = usize::from(power > 0 && count < 10.0);
        f.pad(&format!("{count:.digits$} {unit}"))
    }
}
