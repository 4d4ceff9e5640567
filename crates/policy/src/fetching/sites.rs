use tessellate_types::Addr;

const SITES: usize = 256;

/// What is known about the instructions that have lately faulted. A newer one may displace an older.
pub struct Sites<T>([(Addr, T); SITES]);

impl<T: Copy + Default> Default for Sites<T> {
    fn default() -> Self {
        Sites([Default::default(); SITES])
    }
}

impl<T: Default> Sites<T> {
    pub fn at(&mut self, instruction: Addr) -> &mut T {
        let site = &mut self.0[(instruction.0 ^ instruction.0 >> 8) as usize % SITES];
        if site.0 != instruction {
            *site = (instruction, T::default());
        }
        &mut site.1
    }
}
