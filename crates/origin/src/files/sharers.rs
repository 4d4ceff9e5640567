pub use tessellate_hostfs::Sharers;
