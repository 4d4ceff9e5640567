//! What was measured, and its table.

use std::fmt;

use crate::link::Link;
use crate::machine::Machine;

pub struct Patient {
    pub name: String,
    /// Its daemon's `HOST:PORT`, or why it has none.
    pub address: Result<String, String>,
}

#[derive(Default)]
pub struct Chart {
    pub(crate) rows: Vec<Row>,
    /// Who did not answer, and why.
    pub(crate) absent: Vec<(String, String)>,
    /// Who cannot reach some other node, and the first that it cannot.
    pub(crate) cuts: Vec<(String, String)>,
    /// Between this machine and the first node.
    pub(crate) launcher_link: Option<Link>,
}

pub(crate) struct Row {
    pub name: String,
    pub address: String,
    pub machine: Machine,
    /// From the next node.
    pub link: Option<Link>,
}

const HEADINGS: [&str; 10] =
    ["NODE", "HOST", "KERNEL", "CORES", "MEMORY", "DISK", "WRITES", "ROUND TRIP", "LINK", "CPU"];

impl Row {
    fn cells(&self, number: usize) -> [String; HEADINGS.len()] {
        let Row { machine, link, .. } = self;
        let disk = machine.disk.as_ref().and_then(|disk| disk.as_ref().ok());
        let or_dash = |cell: Option<String>| cell.unwrap_or("-".into());
        [
            number.to_string(),
            self.name.clone(),
            machine.release.clone(),
            machine.cores.to_string(),
            size(machine.available_bytes.min(machine.cgroup_bytes.unwrap_or(u64::MAX))),
            or_dash(disk.map(|disk| size(disk.free_bytes))),
            or_dash(disk.map(|disk| rate(disk.bytes_per_second))),
            or_dash(link.map(|link| format!("{} us", link.round_trip.as_micros()))),
            or_dash(link.map(|link| rate(link.bytes_per_second))),
            self.cpu_name(),
        ]
    }

    fn cpu_name(&self) -> String {
        let words = (0x8000_0002..=0x8000_0004).flat_map(|leaf| self.machine.cpu.answer(leaf, 0));
        let bytes = words.flat_map(u32::to_le_bytes).take_while(|&byte| byte != 0);
        String::from_utf8_lossy(&Vec::from_iter(bytes)).trim().into()
    }
}

impl fmt::Display for Chart {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let mut lines = vec![HEADINGS.map(String::from)];
        lines.extend(self.rows.iter().enumerate().map(|(number, row)| row.cells(number)));
        writeln!(f, "{}", tessellate_types::columns(&lines))
    }
}

pub(crate) fn size(bytes: u64) -> String {
    tessellate_types::Size(bytes).to_string()
}

pub(crate) fn rate(bytes_per_second: u64) -> String {
    format!("{} MB/s", bytes_per_second / 1_000_000)
}
