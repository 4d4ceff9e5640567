//! How host names are looked up.

/// A static glibc would load the host's name-service plug-ins, and abort if they were built for
/// another version. This confines it to the two that are built in: `/etc/hosts` and the DNS.
pub fn avoid_plugins() {
    unsafe extern "C" {
        fn __nss_configure_lookup(
            database: *const libc::c_char,
            services: *const libc::c_char,
        ) -> libc::c_int;
    }
    if cfg!(target_feature = "crt-static") {
        // SAFETY: both are C strings, which last for ever.
        let status = unsafe { __nss_configure_lookup(c"hosts".as_ptr(), c"files dns".as_ptr()) };
        assert_eq!(status, 0, "glibc knows these names");
    }
}
