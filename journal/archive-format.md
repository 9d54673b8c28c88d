# The archive's format
