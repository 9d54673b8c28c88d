package gateway

import (
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/config/deployment"
)

// The integration tests validate every response against the same document.
func TestOpenAPIDocumentDescribesExactlyTheRoutes(t *testing.T) {
	document, err := openapi3.NewLoader().LoadFromData(openAPIDocument)
	require.NoError(t, err)
	require.NoError(t, document.Validate(t.Context()))

	var documented []route
	for path, item := range document.Paths.Map() {
		for method, operation := range item.Operations() {
			described := route{method: method, path: path, isPublic: operation.Security != nil, isSubmission: operation.RequestBody != nil && operation.Security == nil}
			if scope, hasScope := operation.Extensions["x-scope"].(string); hasScope {
				described.scope = deployment.Scope(scope)
			}
			for _, parameter := range operation.Parameters {
				if parameter.Value.In == openapi3.ParameterInQuery {
					described.parameters = append(described.parameters, parameter.Value.Name)
				}
			}
			documented = append(documented, described)
		}
	}
	served := append((&handler{}).listRoutes(), route{method: "GET", path: "/metrics", isPublic: true})
	for index := range served {
		if current := served[index]; current.isSheddable {
			require.NotNil(t, document.Paths.Value(current.path).GetOperation(current.method).Responses.Value("429"), current.path)
		}
		served[index].serve, served[index].isLocal, served[index].isPaymentsFeed, served[index].isSheddable = nil, false, false, false
	}
	require.ElementsMatch(t, served, documented)
}
