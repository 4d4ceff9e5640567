//! Builds guest programs and runs them, natively and under Tessellate.
