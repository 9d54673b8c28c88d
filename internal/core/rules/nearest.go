package rules

// GetNearestDefinition returns the supported rules whose version is nearest to version.
func GetNearestDefinition(version uint32) *Definition {
	return GetDefinition(min(max(version, InitialVersion), LatestVersion))
}
