package launch

import (
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFamiliesThatAcceptOneModelCauseAWarning(t *testing.T) {
	const familyFormat = `{"name":%q,"temperatures":[1],"settings":{"base_url":"https://models.invalid","prompt_version":"v1",%s}}`
	defer log.SetOutput(log.Writer())
	for members, isWarningExpected := range map[string]bool{`"model":"other"`: false, `"model":"m-2411"`: true, `"model":"other","accepted_models":["m"]`: true} {
		var logged strings.Builder
		log.SetOutput(&logged)
		path := filepath.Join(t.TempDir(), "models.json")
		require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, `{"families":[`+familyFormat+","+familyFormat+`]}`, "a", `"model":"m"`, "b", members), 0o600))
		_, err := LoadModels(path)
		require.NoError(t, err)
		require.Equal(t, isWarningExpected, strings.Contains(logged.String(), "accept the same model"), members)
	}
}
